package wire

// ResumeMark gives a connection priority on a busy server. A device that may hold a lease offers it as
// a protocol in ALPN, and sends it as the query of the URL.
const ResumeMark = "rollcall-resume"
