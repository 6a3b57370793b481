// Who is heard and seen, and this page's own role on the stage.

import type { Call, Member, MembershipId, Stage } from "@rollcall/client";
import { createButton, createElement, getElement, setBadge, setChildren, setText, setVisible } from "../../dom.js";
import type { AudioVideo, Playback } from "../media/audio-video.js";
import type { MembersPanel } from "../members/members-panel.js";
import { createNameLabel, getDisplayName } from "../members/names.js";
import { callOptions, type Room } from "../room.js";
import { runAction } from "../ui/actions.js";

const maxTileCount = 24;

interface Tile {
  readonly element: HTMLElement;
  readonly update: (member: Member, playback: Playback | undefined) => void;
}

export class StageView {
  #tiles = new Map<MembershipId, Tile>();

  constructor(
    private readonly call: Call,
    private readonly room: Room,
  ) {}

  render({ floorHolders, recorders }: MembersPanel, audioVideo: AudioVideo): void {
    const playbacks = audioVideo.listPlaybacks();
    const tiles = new Map<MembershipId, Tile>();
    for (const id of new Set([...floorHolders.map((member) => member.id), ...playbacks.keys()])) {
      const member = this.call.getMember(id);
      if (!member || tiles.size === maxTileCount) continue;
      const tile = this.#tiles.get(id) ?? this.#createTile(member);
      tile.update(member, playbacks.get(id));
      tiles.set(id, tile);
    }
    this.#tiles = tiles;
    setChildren(
      getElement("speakers", HTMLElement),
      Array.from(tiles.values(), (tile) => tile.element),
    );

    const stateText = describeStage(this.call.getStage(), this.room, audioVideo.isCapturing("microphone"));
    const names = recorders.slice(0, 3).map((member) => `\u2068${getDisplayName(member)}\u2069`);
    const recordingText = names.length > 0 ? `This call is recorded or transcribed by ${names.join(", ")}.` : "";
    setText("stage-state", stateText);
    setText("recording", recordingText);
    setText("media-failure", audioVideo.failure);
    setVisible("resume-playback", audioVideo.isPlaybackBlocked);
    setVisible(
      "stage",
      tiles.size > 0 || Boolean(stateText + recordingText + audioVideo.failure) || audioVideo.isPlaybackBlocked,
    );
  }

  #createTile(first: Member): Tile {
    const { room } = this;
    const [label, badge] = [createNameLabel(first), createElement("span")];
    const target = { roomId: room.roomId, userId: first.userId };
    const createControl = (text: string, request: Parameters<Room["moderate"]>[0]) =>
      createButton(text, (button) => runAction(button, () => room.moderate(request, first.userId)));
    const takeFloor = createControl("Take the floor", ({ stage }) => stage.takeFloor(target, callOptions));
    const silence = createControl("Silence", ({ stage }) =>
      stage.setSilenced({ ...target, isSilenced: true }, callOptions),
    );
    const element = createElement("li", "speaker");
    const update = (member: Member, playback: Playback | undefined) => {
      const hasFloor = member.stageRole === "floor";
      const quiet = { severity: "neutral", label: hasFloor ? "Has the floor" : "Quiet" } as const;
      setBadge(badge, playback?.isAudible ? { severity: "success", label: "Speaking" } : quiet);
      const canModerate = room.hasStage && member.maySend && room.canModerate(member.userId);
      const children = [playback?.video, label, badge, canModerate && hasFloor && takeFloor, canModerate && silence];
      setChildren(
        element,
        children.filter((child) => child instanceof Element),
      );
    };
    return { element, update };
  }
}

function describeStage({ role, handPosition }: Stage, room: Room, isMicrophoneOn: boolean): string {
  if (room.isClosed && room.isModerator()) return "The call is closed: only moderators can join until you open it.";
  if (role === "floor")
    return isMicrophoneOn ? "You have the floor." : "You have the floor. Press Microphone to speak.";
  if (role === "silenced") return "A moderator has silenced you. You can go on listening.";
  if (handPosition === 1) return "Your hand is raised, and you are next.";
  if (handPosition > 0) return `Your hand is raised: number ${handPosition.toLocaleString("en")} in the queue.`;
  return role === "speaker" ? "" : "You are listening. Raise your hand to ask for the floor.";
}
