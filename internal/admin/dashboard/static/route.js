// Keeps the selected pool and request in the URL fragment, so that a view can be shared.

/** Returns {pool, request}. Either may be undefined. */
export const readRoute = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

/** Returns the current fragment with changes applied. An empty value removes its key. */
export function buildFragment(changes) {
  return `#${new URLSearchParams(Object.entries({ ...readRoute(), ...changes }).filter(([, value]) => value))}`;
}
