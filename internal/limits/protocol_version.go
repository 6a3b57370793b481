package limits

// ProtocolVersion is the LinkHello.protocol_version of this release. That of release 0.3 is 0.
const ProtocolVersion = 1
