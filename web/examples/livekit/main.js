import { Client } from "@rollcall/client";
import { attachLiveKit } from "@rollcall/client/livekit";

const { serverUrl, token, roomId } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
const call = new Client({ serverUrl, token, deviceId: crypto.randomUUID() }).startJoin(roomId, { isSender: true });
const showStatus = (text) => (document.querySelector("output").textContent = text);
call.on("state", ({ phase, error }) => showStatus(error?.message ?? phase));
addEventListener("pagehide", () => call.leave());

const media = attachLiveKit(call, { onError: (error) => showStatus(error.message) });
const grid = document.querySelector("main");
function showTrack({ track, trackSid }, participant) {
  const figure = Object.assign(document.createElement("figure"), { id: trackSid, hidden: track.kind === "audio" });
  grid.appendChild(figure).append(track.attach(), media.findMember(participant)?.userId ?? "");
}
const removeTrack = ({ trackSid }) => document.getElementById(trackSid)?.remove();
media.room
  .on("trackSubscribed", (_, publication, participant) => showTrack(publication, participant))
  .on("trackUnsubscribed", (_, publication) => removeTrack(publication))
  .on("localTrackPublished", (publication, self) => publication.kind === "video" && showTrack(publication, self))
  .on("localTrackUnpublished", removeTrack)
  .on("disconnected", () => grid.replaceChildren());

media.setDevices({ camera: true, microphone: true });
document.querySelector("form").onchange = ({ target }) => media.setDevices({ [target.name]: target.checked });
document.querySelector("button").onclick = () => call.leave();
