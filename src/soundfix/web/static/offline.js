// A service worker that lets the page open with no network. It keeps the page's own files, and no answer of the API.

const CACHE = "soundfix";
// A link that hangs is as good as none.
const TIMEOUT_MS = 4000;

const isOwnFile = (url) => url === registration.scope || url.startsWith(`${registration.scope}static/`);

// The page's first load came before this worker, so it names the files that it used.
addEventListener("message", (event) => {
  event.waitUntil(caches.open(CACHE).then((cache) => cache.addAll(event.data.filter(isOwnFile))));
});

addEventListener("fetch", (event) => {
  if (isOwnFile(event.request.url.split("#")[0])) event.respondWith(fetchOrRecall(event.request));
});

let unreachableUntilMs = 0;

async function fetchOrRecall(request) {
  const kept = await caches.match(request);
  if (kept && Date.now() < unreachableUntilMs) return kept;
  try {
    const response = await fetch(request, kept && { signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (!response.ok) return kept ?? response;
    await (await caches.open(CACHE)).put(request, response.clone());
    return response;
  } catch (error) {
    if (!kept) throw error;
    // Scripts are asked for one level of imports at a time, and each level would wait again.
    unreachableUntilMs = Date.now() + TIMEOUT_MS;
    return kept;
  }
}
