// The server draws the page. This fetches it again, and says so when it cannot.

const everyMs = 1000;
const patienceMs = 10000;

/** @returns {Promise<HTMLElement | null>} the page's content as it is now, or null if the server does not answer */
async function fetchContent() {
	try {
		const reply = await fetch(location.href, { signal: AbortSignal.timeout(patienceMs) });
		return new DOMParser().parseFromString(await reply.text(), "text/html").querySelector("main");
	} catch {
		return null;
	}
}

/** A hidden page asks for nothing, and one in which text is selected stays as it is. */
async function refresh() {
	if (!document.hidden) {
		const content = await fetchContent();
		document.getElementById("stale")?.toggleAttribute("hidden", content !== null);
		const shown = document.querySelector("main");
		if (content && !content.isEqualNode(shown) && getSelection()?.type !== "Range") {
			shown?.replaceWith(content);
		}
	}
	setTimeout(refresh, everyMs);
}

setTimeout(refresh, everyMs);
