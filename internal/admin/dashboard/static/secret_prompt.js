// Asks for the read token or the cluster secret after a 401.
import { clearSecret, hasSecret, storeSecret } from "./api.js";
import { getElement } from "./dom.js";

/** Resolves once a secret has been submitted and stored. */
export async function promptForSecret() {
  const form = getElement("secret-form"), input = getElement("secret");
  getElement("secret-error").textContent = hasSecret() ? "The replica rejected that secret." : "";
  clearSecret();
  form.hidden = false;
  input.focus();
  await new Promise((resolve) => {
    form.addEventListener("submit", (event) => resolve(event.preventDefault()), { once: true });
  });
  storeSecret(input.value);
  form.reset();
  form.hidden = true;
}
