package probe

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/httpstream"
)

const (
	// maxNameBytes bounds each text that a server reports about itself.
	maxNameBytes = 256
	// instanceTimeout keeps an identification short. SGLang names its start only between two steps of its scheduler.
	instanceTimeout = 500 * time.Millisecond

	sglangModelPath  = "/model_info"
	sglangServerPath = "/server_info"
)

// ErrReplaced marks a server that no longer has the identity with which it was described.
var ErrReplaced = errors.New("another server answers at this address")

var startTimePattern = regexp.MustCompile(`(?m)^process_start_time_seconds (\S+)$`)

// unlistedFingerprint is that of every server without a list of models.
var unlistedFingerprint = profile.Identity{Engine: profile.EngineGeneric}.ComputeFingerprint()

// fetchFunc returns the body of a GET. Its error for a status other than 200 wraps an *openai.Error.
type fetchFunc func(path string) ([]byte, error)

// VerifyConnection is an httpstream.VerifyFunc. Its error wraps ErrReplaced if the server has another fingerprint than
// expected. It calls get once, or twice for SGLang and llama.cpp, and once more for the instance of vLLM and SGLang.
func (prober *Prober) VerifyConnection(expected string, get httpstream.GetFunc) error {
	return checkFingerprint(prober.options.Model, expected, func(path string) ([]byte, error) {
		var body document
		response, err := get(path)
		if err == nil {
			err = readResponse(response, &body)
		}
		if err != nil && expected == unlistedFingerprint {
			return nil, nil // Such a server may answer the path in any way. If it is down, the request fails next.
		}
		return body.data, err
	})
}

// fetchIdentityPath is a fetchFunc. A server has no list of models if that path keeps failing while /health answers.
func (session *session) fetchIdentityPath(path string) ([]byte, error) {
	body, err := session.fetchPath(path)
	if err == nil || path != adapter.ModelsPath || isPermanentStatus(getStatus(err)) || errors.Is(err, ErrBusy) ||
		errors.Is(err, httpstream.ErrUnreached) || errors.Is(err, context.DeadlineExceeded) {
		return body, err
	}
	body, _ = session.post(path, nil) // session.err has an error that matters.
	return body, session.err
}

func checkFingerprint(model, expected string, fetch fetchFunc) error {
	fingerprint, instance := profile.SplitFingerprint(expected)
	identity, err := readIdentity(model, fetch)
	if err == nil && instance != "" && identity.Instance == "" {
		identity.Instance, err = readInstance(identity.Engine, fetch)
	}
	if err == nil && (identity.ComputeFingerprint() != fingerprint || instance != "" && identity.Instance != instance) {
		err = fmt.Errorf("%w: engine=%s model=%q revision=%q context_length=%d instance=%q", ErrReplaced,
			identity.Engine, identity.Model, identity.Revision, identity.ContextLength, identity.Instance)
	}
	return err
}

// readIdentity has an Instance only if that costs no further request.
func readIdentity(model string, fetch fetchFunc) (profile.Identity, error) {
	listing, err := fetchOptionalJSON(fetch, adapter.ModelsPath)
	entry := selectModel(listing, model)
	identity := profile.Identity{
		Engine: profile.Engine(cmp.Or(adapter.Find(entry.Get("owned_by").Str), adapter.Generic).Name),
		Model:  ReadName(entry.Get("id")), ContextLength: readCount(entry.Get("max_model_len")),
	}
	if root := ReadName(entry.Get("root")); root != identity.Model {
		identity.Revision = root
	}
	var details gjson.Result
	switch {
	case identity.Engine == profile.EngineSGLang:
		details, err = fetchOptionalJSON(fetch, sglangModelPath)
		identity.Revision = cmp.Or(readSGLangRevision(details), identity.Revision)
	case entry.Get("status.args").Exists(): // llama.cpp's router lists details only while the model is loaded.
		identity.Revision = findArgument(entry.Get("status.args").Array(), "--model", "--hf-repo")
	case identity.Engine == profile.EngineLlamaCpp:
		details, err = fetchOptionalJSON(fetch, formatPropertiesPath(model))
		identity.Revision = cmp.Or(ReadName(details.Get("model_path")), identity.Revision)
		identity.ContextLength = cmp.Or(readCount(entry.Get("meta.n_ctx")), identity.ContextLength)
		identity.Instance = computeInstance(details.Get("media_marker").Raw) // It is random in each process.
	}
	return identity, err
}

// fetchOptionalJSON returns an empty result for a path that the server or its proxy does not serve. Status 401 is an
// error, because the right key may still come.
func fetchOptionalJSON(fetch fetchFunc, path string) (gjson.Result, error) {
	body, err := fetch(path)
	status := getStatus(err)
	if isPermanentStatus(status) && (status != http.StatusUnauthorized || path != adapter.ModelsPath) {
		return gjson.Result{}, nil
	}
	if err != nil || !gjson.ValidBytes(body) {
		return gjson.Result{}, err
	}
	return gjson.ParseBytes(body), nil
}

// selectModel returns the entry that answers under the pool's name. If none has that name, it returns the base model,
// or of several the one with the lowest name, since not every server keeps its order.
func selectModel(listing gjson.Result, model string) (selected gjson.Result) {
	isPoolModel := func(name gjson.Result) bool { return name.Str == model }
	for _, entry := range listing.Get("data").ForEach {
		switch isAdapter := entry.Get("parent").Str != ""; {
		case isPoolModel(entry.Get("id")), slices.ContainsFunc(entry.Get("aliases").Array(), isPoolModel):
			if isAdapter { // An adapter has the context of its base model.
				limit := listing.Get("data.#(max_model_len>0).max_model_len").Int()
				return gjson.Parse(fmt.Sprintf(`{"max_model_len":%d,%s`, limit, entry.Raw[1:]))
			}
			return entry
		case !isAdapter && (!selected.Exists() || entry.Get("id").Str < selected.Get("id").Str):
			selected = entry
		}
	}
	return selected
}

// readSGLangRevision takes the response of sglangModelPath. SGLang lists only its served name as the root.
func readSGLangRevision(details gjson.Result) string {
	revision := details.Get("model_path").Str
	if version := details.Get("weight_version").Str; version != "" && version != "default" {
		revision += "@" + version
	}
	return sanitizeText(revision, maxNameBytes)
}

// formatPropertiesPath names the model for llama.cpp's router mode. A server with one model ignores that.
func formatPropertiesPath(model string) string { return "/props?model=" + url.QueryEscape(model) }

// findArgument returns the value that follows the first of the given options in a command line, or "".
func findArgument(arguments []gjson.Result, options ...string) string {
	for index := range len(arguments) - 1 {
		if slices.Contains(options, arguments[index].Str) {
			return ReadName(arguments[index+1])
		}
	}
	return ""
}

// findInstance returns "" without a quick answer. It must be the session's last call.
func (session *session) findInstance(engine profile.Engine) string {
	var cancel context.CancelFunc
	session.ctx, cancel = context.WithTimeout(session.ctx, instanceTimeout)
	defer cancel()
	if instance, err := readInstance(engine, session.fetchPath); err == nil {
		return instance
	}
	return ""
}

// readInstance covers the engines whose Instance readIdentity omits.
func readInstance(engine profile.Engine, fetch fetchFunc) (string, error) {
	switch engine {
	case profile.EngineVLLM:
		metrics, err := fetch("/metrics")
		return computeInstance(string(startTimePattern.Find(metrics))), err
	case profile.EngineSGLang:
		settings, err := fetch(sglangServerPath)
		values := gjson.GetManyBytes(settings, "random_seed", "startup_time")
		return computeInstance(values[0].Raw + values[1].Raw), err
	default:
		return "", nil
	}
}

// computeInstance hides the value, because llama.cpp's marker is a secret.
func computeInstance(value string) string {
	if value == "" {
		return ""
	}
	return computeDigest(value)
}

func computeDigest(text string) string {
	digest := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%x", digest[:8])
}

// ReadName returns a string of a server's response in the form that a profile has.
func ReadName(value gjson.Result) string { return sanitizeText(value.Str, maxNameBytes) }

// readCount returns 0 for anything but a plausible number of tokens.
func readCount(value gjson.Result) int {
	if count := value.Int(); count > 0 && count <= math.MaxInt32 {
		return int(count)
	}
	return 0
}

// sanitizeText returns one printable line of at most maxBytes. If it has to change text, it appends a digest, so that
// different texts stay different.
func sanitizeText(text string, maxBytes int) string {
	toPrintable := func(character rune) rune {
		if character == unicode.ReplacementChar || !unicode.IsPrint(character) {
			return ' '
		}
		return character
	}
	if len(text) <= maxBytes && strings.Map(toPrintable, text) == text {
		return strings.Clone(text) // It must not keep a whole response alive.
	}
	suffix := "~" + computeDigest(text)
	return strings.Map(toPrintable, text[:min(len(text), maxBytes-len(suffix))]) + suffix
}
