package limits

// ProtocolVersion is the LinkHello.protocol_version of this release. That of release 0.4 is 1.
const ProtocolVersion = 2
