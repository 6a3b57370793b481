// What a page learns from its own address.

const storageKey = `link ${location.pathname}`;

/** Returns the URL of the server, with the path prefix of a proxy. */
export function getServerUrl(): string {
  return new URL(".", location.href).href;
}

/** Other characters cannot be sent in an HTTP header. */
export function isWellFormedToken(token: string): boolean {
  return /^[!-~]+$/.test(token);
}

/**
 * Returns the parameters in the URL's fragment. It moves them to this tab's session storage, so that
 * a reload works while the address bar shows no token.
 */
export function takeLinkParameters(): URLSearchParams {
  if (location.hash) {
    sessionStorage.setItem(storageKey, location.hash.slice(1));
    history.replaceState(null, "", location.pathname);
  }
  // Opening another link in this tab changes only the fragment, which loads nothing by itself.
  addEventListener("hashchange", () => location.reload());
  return new URLSearchParams(sessionStorage.getItem(storageKey) ?? "");
}

/** Replaces what `takeLinkParameters` returns after a reload. */
export function saveLinkParameters(parameters: URLSearchParams): void {
  sessionStorage.setItem(storageKey, parameters.toString());
}
