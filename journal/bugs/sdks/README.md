# Bugs: the Go and TypeScript SDKs

- [A browser executed one write twice](browser-executes-a-write-twice.md)
- [After its server's power loss, a browser reconnected too late](browser-misses-grace-after-power-loss.md)
- [Chromium redialled too rarely when refusals followed a power loss](chromium-redials-rarely-after-refusals.md)
- [A closing error made a paused device add a member that had left](closing-error-releases-an-addition.md)
- [A distant browser lost its membership in a restart](distant-browser.md)
- [Firefox with a long round trip left a hung node too late](distant-firefox-fails-over-late.md)
- [The call page's redials of a dead forwarder blocked its resume](firefox-forwarder-dial-blocks-resume.md)
- [Firefox over HTTP/1.1 waited for a hung dial beyond the grace period](firefox-waits-for-a-hung-dial.md)
- [The Go example of the manual never hung up](gosdk-example-never-leaves.md)
- [A join with the wrong user ID failed, and left a member](gosdk-failed-join-leaves-member.md)
- [`rollcall join` stalled for 1 s for each active sender](gosdk-join-command-stalls.md)
- [`rollcall join` omitted the leaves during its own rejoin](gosdk-join-misses-leaves.md)
- [The Go SDK did not tell a media engine that its membership had ended](gosdk-no-key-event-at-the-end.md)
- [A slow token function or DNS lookup kept a Go device on a hung node for 15 s](gosdk-redial-counts-token-and-lookup.md)
- [The SDKs dialled a hung node again](gosdk-redial-paused-node.md)
- [Overlapping requests kept the Go SDK on a cut-off node](gosdk-services-stay-on-busy-connection.md)
- [Behind a load balancer, a Go watch needed 18 s to leave a hung node](gosdk-watch-waits-for-a-handshake.md)
- [A response that a failover interrupted was not `UNAVAILABLE`](interrupted-response-is-not-unavailable.md)
- [The Go SDK's requests never left a node that answers 503](nodes-go-services-no-failover.md)
- [The Go SDK aborts a slow upload behind nginx](ping-aborts-an-upload-behind-nginx.md)
- [The Go SDK aborted a response that was still arriving](probe-aborts-a-slow-download.md)
- [The SDKs aborted a request that was still being sent](probe-aborts-a-slow-upload.md)
- [After a reset, a Go device waited 11 s for two hung nodes](redial-waits-for-two-hung-nodes.md)
- [Smaller leads in the SDKs](sdk-leads.md)
- [Each SDK stayed on a hung node in a case that the other handled](sdks-differ-in-failover.md)
- [Devices kept a stale list of nodes](stale-node-urls.md)
- [In Node, a garbage collection disabled the timeout of `watchRosters`](ts-watch-hangs-after-gc.md)
- [Behind one DNS name, browsers never left a lost node](web-dns-name-no-failover.md)
- [The TypeScript SDK waited 15 s on a first dial](web-known-K32.md)
- [Browsers lost their memberships when their server returned to release 0.2](web-probe-fails-after-rollback.md)
- [Behind a load balancer, a browser's probes waited on a connection to the lost node](web-probe-reuses-hung-connection.md)
- [Behind a proxy, Firefox reconnected too late after a restart](web-proxy-502-delays-reconnect.md)
- [A browser with a long round trip cancelled each redial just before it opened](web-redial-cancels-slow-handshake.md)
- [A frame could decrypt once in the WebRTC worker and once in `call.decrypt`](web-separate-replay-windows.md)
- [The TypeScript SDK's requests and roster streams stayed on a silent node](web-services-stay-on-silent-node.md)
- [Behind a load balancer, API clients stayed on a cut-off node](web-services-stay-on-unready-node.md)
- [One slow snapshot disabled the TypeScript SDK's failover](web-slow-snapshot-delays-failover.md)
- [The WebRTC worker kept its keys after a hang-up and close](worker-keys-after-close.md)
- [An earlier or failed call undid a mute](earlier-call-undoes-a-mute.md)
- [An exported key overtook a mute](export-overtakes-a-mute.md)
- [The guide's stage example unmuted a speaker](stage-example-unmutes-a-speaker.md)
- [`Close` during a move crashed a Go application](close-during-a-move-panics.md)
- [An engine with an exported key stayed silent after a short outage](exported-key-stays-muted.md)
- [A lobby without a connection presented its old preview as current](stale-lobby-preview.md)
- [Of two joins in one millisecond, the earlier could replace the later](joins-in-one-millisecond.md)
- [A roster search missed Greek and Turkish names](roster-search-depends-on-case.md)
- [An SFU could play its own frames under any member's name](livekit-sfu-forges-frames.md)
- [LiveKit sent or captured a device that was off, and lost one that was on](livekit-devices-ignore-the-selection.md)
- [A click on a download link ended LiveKit's media](livekit-download-ends-the-media.md)
- [A banned member could stay connected to LiveKit](livekit-participant-escapes-eviction.md)
- [One failed request kept a browser from redeeming any guest link](failed-request-blocks-redemptions.md)
- [Retried requests misjudged a failure of the token function](token-failures-in-retried-requests.md)
- [Devices lost their memberships while they dialled stopped or hung nodes](redial-outlasts-the-grace-period.md)
- [After an outage of minutes, Firefox reconnected up to 49 s late](firefox-redials-late.md)
- [Frames from an outage cancelled a distant device's redial](old-frames-cancel-a-redial.md)
- [A reconnection raised a hand that a moderator had lowered](repeated-raise-undoes-a-lowering.md)
- [One silent recipient made messages to the others fail](repetitions-use-up-the-message-rate.md)
- [With a summary, a new speaker's frames were lost](summary-loses-a-speakers-frames.md)
- [A redial of a hung LiveKit gateway blocked the device's resume](livekit-redial-blocks-the-resume.md)
- [A knocker on a paused node learnt of its admission late](paused-node-delays-an-admission.md)
- [The page's waiting room stayed on a lost node](waiting-room-stays-on-a-lost-node.md)
- [With LiveKit, an unmute opened another camera or microphone](livekit-unmute-changes-the-source.md)
- [With LiveKit, a screen or the application's own track was sent after it was turned off](livekit-own-tracks-outlive-a-mute.md)
- [After a mute in a reconnection, LiveKit listed a microphone that sent nothing](livekit-lists-a-withdrawn-track.md)
- [A timeout in the token function ended TypeScript's retried requests](token-timeout-ends-retried-requests.md)
- [A summary's snapshot reported a former speaker as departed](summary-snapshot-reports-a-departure.md)
- [A whole snapshot reported an expired member as departed](snapshot-reports-an-expired-member-as-departed.md)
- [A joiner listed its own expired membership](late-snapshot-lists-the-own-membership.md)
- [A device added its own expired membership after an empty delta](own-membership-after-its-end.md)
- [With LiveKit, a new floor or a reconnection published the hardware that the application had withheld](livekit-reconnection-publishes-the-hardware.md)
- [With LiveKit, a refused publication put the camera in place of a canvas](livekit-refused-publication-selects-the-hardware.md)
- [With LiveKit, a processor that was set before the publication was dropped](livekit-published-processor-is-dropped.md)
- [A backward step of the wall clock hid a suspend from a TypeScript sender](backward-step-hides-a-suspend.md)
- [With LiveKit, a switch of the device put the camera in place of a canvas](livekit-switch-replaces-a-canvas.md)
- [After `stopSpeaking`, a speaker was heard until the page's task ended](mute-waits-for-the-page-thread.md)
- [An unmute sent up to 500 ms of sound from before it](unmute-sends-earlier-frames.md)
- [A forward step of the wall clock lost frames in the TypeScript SDK](clock-step-loses-frames.md)
- [The backoff of a congestion outlasted a power loss of the server](backoff-outlasts-a-power-loss.md)
- [In Go, waiting updates and hands took effect in any order](go-updates-lose-their-order.md)
- [The SDKs answered the same transcripts differently](transcripts-differ.md)
- [One lost response locked a guest out of a single-use link](lost-response-uses-up-a-link.md)
- [Updates that were retried during an outage delayed the next unmute by 22 s](retried-updates-delay-an-unmute.md)
- [A step of the wall clock during a keep-alive muted a TypeScript sender for 4 s](clock-step-during-a-keep-alive.md)
