// A minimal virtual DOM. Every string becomes a text node or an attribute value, and none is parsed as markup.
// An update changes only what differs, so a refresh keeps the focus, the selection and the scroll position.

/**
 * @typedef {Record<string, string | number | boolean | undefined | ((event: any) => void)>} Attributes
 * @typedef {{ tag: string, attributes: Attributes, children: (VirtualElement | string)[] }} VirtualElement
 * @typedef {VirtualElement | string | number | false | null | undefined | ContentList} Content
 * @typedef {Content[]} ContentList
 */

const SVG_TAGS = new Set(["svg", "g", "path", "line", "circle", "text"]);

/** @type {WeakMap<Node, Attributes>} */
const appliedAttributes = new WeakMap();

/**
 * Describes an element. `selector` is a tag with optional classes, such as `p.muted`. A function in `attributes` is an
 * event handler. An element whose `key` attribute changes is replaced instead of updated.
 * @param {string} selector @param {Attributes} attributes @param {Content[]} children @returns {VirtualElement}
 */
export function h(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  return {
    tag,
    attributes: { class: classes.join(" ") || undefined, ...attributes },
    children: flattenContent(children),
  };
}

/** @param {Content} content @returns {(VirtualElement | string)[]} */
function flattenContent(content) {
  if (Array.isArray(content)) return content.flatMap(flattenContent);
  if (content == null || content === false) return [];
  return [typeof content === "number" ? String(content) : content];
}

/** Makes the children of `parent` equal to `content`. @param {Element} parent @param {Content} content */
export function updateChildren(parent, content) {
  const children = flattenContent(content);
  children.forEach((child, index) => {
    const existing = parent.childNodes.item(index);
    const node = typeof child === "string" ? updateText(existing, child) : updateElement(existing, child);
    if (!existing) parent.append(node);
    else if (node !== existing) existing.replaceWith(node);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/** @param {Node | null} existing @param {string} text */
function updateText(existing, text) {
  return existing instanceof Text && existing.data === text ? existing : new Text(text);
}

/** @param {Node | null} existing @param {VirtualElement} description */
function updateElement(existing, { tag, attributes, children }) {
  const isReusable =
    existing instanceof Element &&
    existing.localName === tag &&
    appliedAttributes.get(existing)?.key === attributes.key;
  const namespace = SVG_TAGS.has(tag) ? "http://www.w3.org/2000/svg" : "http://www.w3.org/1999/xhtml";
  const element = isReusable ? existing : document.createElementNS(namespace, tag);
  const previous = appliedAttributes.get(element) ?? {};
  for (const name of Object.keys({ ...previous, ...attributes })) {
    const value = attributes[name];
    if (value === previous[name] || name === "key") continue;
    if (name.startsWith("on")) Object.assign(element, { [name]: value ?? null });
    else if (value === undefined || value === false) element.removeAttribute(name);
    else element.setAttribute(name, String(value));
  }
  appliedAttributes.set(element, attributes);
  updateChildren(element, children);
  return element;
}
