// Builds and updates DOM nodes. Strings become text nodes and are never parsed as markup.

const SVG_TAGS = new Set(["svg", "path", "line", "text"]);

export const getElement = (id) => document.getElementById(id);

/** attributes.style is an object, because the content security policy forbids style attributes. */
export function createElement(tag, { style = {}, ...attributes } = {}, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...children.flat(Infinity).filter((child) => child !== false && child !== undefined));
  return element;
}

/** Replaces parent's children, but reuses the existing nodes so that focus, selection and scroll position survive. */
export function renderChildren(parent, ...children) {
  patchChildren(parent, createElement("div", {}, children));
}

function patchChildren(target, source) {
  const sourceNodes = [...source.childNodes];
  while (target.childNodes.length > sourceNodes.length) target.lastChild.remove();
  sourceNodes.forEach((node, index) => {
    const existing = target.childNodes[index];
    if (!existing) target.append(node);
    else if (existing.nodeName !== node.nodeName) existing.replaceWith(node);
    else if (node instanceof Element) patchElement(existing, node);
    else if (existing.data !== node.data) existing.data = node.data;
  });
}

function patchElement(target, source) {
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) === value) continue;
    if (name === "style") target.style.cssText = value;
    else target.setAttribute(name, value);
  }
  patchChildren(target, source);
}

export const readRadioValue = (name) => document.querySelector(`input[name="${name}"]:checked`).value;
