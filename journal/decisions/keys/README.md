# Decisions: media keys and encrypted messages

| Entry | Decision |
| --- | --- |
| [key-bundles](key-bundles.md) | Bundles, not one message for each recipient |
| [key-repair](key-repair.md) | Only unconfirmed keys are repeated; reports wait for slow devices |
| [key-rotation](key-rotation.md) | Rotation by deadline, not by a fixed window |
| [sdk-memory](sdk-memory.md) | Key state for four million pairs |
| [late-frames](late-frames.md) | Replay windows and key retention by time |
| [bucket-keys](bucket-keys.md) | Bucket keys |
| [key-replies](key-replies.md) | The members' replies to a joiner |
| [joiner-cpu-time](joiner-cpu-time.md) | Vectorised key agreements, and a round for a late first key |
| [leaderless-keys](leaderless-keys.md) | Keys without a leader |
| [unmuting](unmuting.md) | Unmuting |
| [livekit-key-provider](livekit-key-provider.md) | Rollcall's keys in LiveKit's own frame format |
| [livekit-frames-and-devices](livekit-frames-and-devices.md) | Trusting LiveKit's client with neither frames nor devices |
| [sealed-messages](sealed-messages.md) | Sealed messages |
