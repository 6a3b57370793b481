package limits

// ProtocolVersion is the LinkHello.protocol_version of this release. That of release 0.4 is 1.
const ProtocolVersion = 2

// RestrictionsLaneVersion is the first protocol version with the restrictions lane, DeferredLeaves, and frequent credit for events.
const RestrictionsLaneVersion = 2
