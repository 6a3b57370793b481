import { type Call, type Frame, LeaveReason, type Member } from "@rollcall/client";
import { createElement, getElement, setBadge, setText, setVisible } from "../dom.js";
import type { PageContext } from "./context.js";
import { CallMedia } from "./media/call-media.js";
import { isVoiceFrame } from "./media/forwarder-voice.js";
import { FrameReceiver } from "./media/receiver.js";
import { findDevice } from "./members/find-device.js";
import { MembersPanel } from "./members/members-panel.js";
import { createKindTag, getDisplayName } from "./members/names.js";
import { renderComposer, selectRecipient } from "./messages/composer.js";
import type { Author } from "./messages/message-log.js";
import type { Room } from "./room.js";
import { OwnControls } from "./stage/own-controls.js";
import { StageView } from "./stage/stage-view.js";
import { type CallStatus, describeCall, isOver } from "./status.js";
import { showNotice } from "./ui/notice.js";
import { isPanelOnScreen, renderPanel } from "./ui/panels.js";

function describeAuthor(sender: Member | undefined, room: Room): Author {
  if (!sender) return { name: "Unknown sender", userId: "no longer in the call" };
  const tags = [createKindTag(sender), createElement("small", "tag", room.describeRole(sender.userId))];
  return { name: getDisplayName(sender), userId: sender.userId, tags };
}

/** Shows one call, from its join until the user joins again. */
export class CallView {
  readonly members: MembersPanel;
  readonly media: CallMedia;
  readonly controls: OwnControls;
  readonly #receiver: FrameReceiver;
  readonly #stage: StageView;

  constructor(
    readonly call: Call,
    private readonly context: PageContext,
  ) {
    const { messages, room } = context;
    this.#receiver = new FrameReceiver(call, (sender, text) =>
      messages.add({
        author: describeAuthor(sender, room),
        text: text ?? "A message arrived, but it did not decrypt.",
        isError: text === undefined,
      }),
    );
    this.members = new MembersPanel(call, this.#receiver, context);
    this.media = new CallMedia(call, context.media, context.link.mediaUrl);
    this.controls = new OwnControls(call, this.media, context);
    this.#stage = new StageView(call, context.room);
    call.on("message", ({ sender, data, isForModerators }) => {
      // A message's sender lacks the name that its user has typed.
      void findDevice(call, sender).then((listed = sender) =>
        messages.add({
          author: describeAuthor(listed, room),
          text: new TextDecoder().decode(data),
          audience: isForModerators ? "To the moderators" : "Only to you",
          reply: () => selectRecipient(listed, true),
        }),
      );
    });
    let hasJoined = false;
    call.on("state", ({ phase }) => {
      hasJoined ||= phase === "joined";
      if (isOver({ phase })) this.media.close();
      // A dialog would cover the notice that says why.
      if (isOver({ phase }) && hasJoined) for (const dialog of document.querySelectorAll("dialog")) dialog.close();
      hasJoined &&= !isOver({ phase });
    });
  }

  handleFrame(frame: Frame): void {
    if (isVoiceFrame(frame)) this.media.handleVoiceFrame(frame);
    else this.#receiver.handleFrame(frame);
  }

  describeStatus(): CallStatus {
    const { media, isMutedByUser, admission } = this.context;
    const mediaState = this.media.hasGateway ? "open" : media.state;
    const mode = !this.call.getStage().maySend ? "listening" : isMutedByUser ? "muted" : "sending";
    return admission.status ?? describeCall(this.call.getState(), mediaState, mode);
  }

  render(): void {
    const { client, messages, admission } = this.context;
    const state = this.call.getState();
    const hasEnded = isOver(state) || admission.status !== undefined;
    // When the call ends for everyone, its last roster describes nobody.
    const hasRoster = state.reason !== LeaveReason.CALL_ENDED && (!hasEnded || this.#receiver.members.size > 0);
    this.#receiver.expireFrames();

    const status = this.describeStatus();
    setBadge(getElement("call-status", HTMLElement), status);
    showNotice(status.severity, status.notice);
    setText("lockout", hasEnded && hasRoster ? this.members.describeLockout() : "");
    if (client.getUserId()) setText("room-summary", client.getUserId());

    setVisible("call", hasRoster || !messages.isEmpty);
    setVisible("controls", !hasEnded);
    setVisible("show-safety-code", !hasEnded);
    this.controls.render();
    this.members.sentKeyIndex = this.controls.sentKeyIndex;
    this.members.render();
    if (hasEnded) setVisible("stage", false);
    else this.#stage.render(this.members, this.media.audioVideo);
    renderComposer(this.call, this.context);
    messages.render();
    this.#renderPanels(hasRoster, hasEnded);
  }

  #renderPanels(hasRoster: boolean, hasEnded: boolean): void {
    const { room, messages, waitingRoom, handQueue } = this.context;
    const { handCount } = this.call.getStage();
    const isChairing = !hasEnded && room.hasSettings && room.isModerator() && this.call.getRoom() !== undefined;
    waitingRoom.render(isChairing);
    // In a meeting, the queues appear with their first entry.
    const hasQueues = isChairing && (room.hasStage || waitingRoom.count + handCount > 0);
    if (hasQueues) handQueue.render(this.call);
    const hasTabs = hasRoster && (hasQueues || room.hasStage);
    if (!hasTabs || isPanelOnScreen("conversation")) messages.unreadCount = 0;
    setVisible("queues", hasQueues);
    setVisible("panel-tabs", hasTabs);
    renderPanel("members", hasRoster);
    renderPanel("waiting", hasQueues, waitingRoom.count);
    renderPanel("hands", hasQueues, handCount);
    renderPanel("conversation", true, messages.unreadCount);
  }
}
