type Remote<Target> = {
  [Name in keyof Target]: Target[Name] extends (...input: infer Input) => infer Output
    ? (...input: Input) => Promise<Awaited<Output>>
    : never;
};

/** Returns a proxy for the global object `name` of a page of Playwright or Puppeteer. Arguments must be JSON. */
export function bindPageObject<Target>(
  page: { evaluate(expression: string): Promise<unknown> },
  name: string,
): Remote<Target> {
  return new Proxy({} as Remote<Target>, {
    get: (_, method: string) =>
      method === "then"
        ? undefined
        : (...input: unknown[]) => page.evaluate(`${name}.${method}(...${JSON.stringify(input)})`),
  });
}
