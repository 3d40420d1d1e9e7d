// The server draws the page. This fetches it again, and says so when it cannot.

const everyMs = 1000;
const patienceMs = 5000;

/** @returns {Promise<HTMLElement | null>} the page's content as it is now, or null if the server does not answer */
async function fetchContent() {
	try {
		const reply = await fetch(location.href, { signal: AbortSignal.timeout(patienceMs) });
		return new DOMParser().parseFromString(await reply.text(), "text/html").querySelector("main");
	} catch {
		return null;
	}
}

/**
 * Selected text holds the page still, but never hides a change of health.
 * @param {HTMLElement} shown
 * @param {HTMLElement} content
 */
function isHeld(shown, content) {
	return getSelection()?.type === "Range" && shown.querySelector("#health")?.isEqualNode(content.querySelector("#health")) === true;
}

/**
 * Each section stays scrolled as it was.
 * @param {HTMLElement} shown
 * @param {HTMLElement} content
 */
function swap(shown, content) {
	const scrolled = [...shown.querySelectorAll("section")].map(({ id, scrollLeft }) => ({ id, scrollLeft }));
	shown.replaceWith(content);
	for (const { id, scrollLeft } of scrolled) {
		document.getElementById(id)?.scrollTo({ left: scrollLeft });
	}
}

/** A hidden page asks for nothing, so it is out of date when it is next seen. */
async function refresh() {
	const content = document.hidden ? null : await fetchContent();
	const shown = document.querySelector("main");
	const held = shown !== null && content !== null && isHeld(shown, content);
	document.getElementById("stale")?.toggleAttribute("hidden", content !== null);
	document.getElementById("held")?.toggleAttribute("hidden", !held);
	if (shown && content && !held && !content.isEqualNode(shown)) {
		swap(shown, content);
	}
	setTimeout(refresh, everyMs);
}

setTimeout(refresh, everyMs);
