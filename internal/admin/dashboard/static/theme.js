// Applies and stores the choice of colour theme.
import { getElement } from "./dom.js";

const THEME_KEY = "lengthwise.theme";

export function initializeTheme() {
  const select = getElement("theme");
  select.value = localStorage.getItem(THEME_KEY) ?? select.value;
  document.documentElement.style.colorScheme = select.value;
  select.addEventListener("change", () => {
    localStorage.setItem(THEME_KEY, select.value);
    document.documentElement.style.colorScheme = select.value;
  });
}
