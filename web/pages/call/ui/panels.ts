import { addClickListener, getElement, setText, setVisible } from "../../dom.js";

const labels = { members: "Members", waiting: "Waiting", hands: "Hands", conversation: "Messages" };

export type Panel = keyof typeof labels;

/** The tabs with which a phone selects one of the call's panels. A wider screen shows all panels and no tabs. */
export function bindPanelTabs(): void {
  for (const panel of Object.keys(labels) as Panel[]) addClickListener(`${panel}-tab`, () => selectPanel(panel));
  selectPanel("conversation");
}

export function selectPanel(selected: Panel): void {
  for (const panel of Object.keys(labels)) {
    getElement(panel, HTMLElement).classList.toggle("selected", panel === selected);
    getElement(`${panel}-tab`, HTMLElement).ariaCurrent = String(panel === selected);
  }
}

export function isPanelOnScreen(panel: Panel): boolean {
  return getElement(panel, HTMLElement).classList.contains("selected") || !matchMedia("(max-width: 760px)").matches;
}

/** Its tab shows `count` unless that is 0. */
export function renderPanel(panel: Panel, isAvailable: boolean, count = 0): void {
  setVisible(panel, isAvailable);
  setVisible(`${panel}-tab`, isAvailable);
  setText(`${panel}-tab`, count > 0 ? `${labels[panel]} ${count.toLocaleString("en")}` : labels[panel]);
  if (!isAvailable && getElement(panel, HTMLElement).classList.contains("selected")) selectPanel("conversation");
}
