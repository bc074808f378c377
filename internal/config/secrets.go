package config

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The environment variables that hold the cluster's secrets.
const (
	ClusterSecretVariable   = "LENGTHWISE_CLUSTER_SECRET"
	SecondarySecretVariable = "LENGTHWISE_SECONDARY_SECRET"
	ReadTokenVariable       = "LENGTHWISE_READ_TOKEN"
	APIKeysVariable         = "LENGTHWISE_API_KEYS"
	// FileVariableSuffix turns the name of a secret's variable into that of a variable that names a file with the secret.
	FileVariableSuffix = "_FILE"
)

// Whoever reaches the peer port can test guesses of the cluster secret offline. On loopback that is only a local user.
const (
	minSecretLength         = 16
	minLoopbackSecretLength = 8
)

// Secrets holds the credentials of a replica's listeners. A field is empty if its variable is unset.
type Secrets struct {
	// ClusterSecret authenticates peers and the admin API.
	ClusterSecret string
	// SecondarySecret is accepted like ClusterSecret, but never presented. It exists during a rotation.
	SecondarySecret string
	// ReadToken admits only the reading calls of the admin API.
	ReadToken string
	// APIKeys maps each bearer key to its caller. A caller may have several keys.
	APIKeys           map[string]string
	Sidecar, Frontend SecretPair
}

// ReadSecret returns the value of variable, or the content of the file that the variable with FileVariableSuffix names.
// An empty file is an error, because a file that is being rewritten is briefly empty.
func ReadSecret(getenv func(string) string, variable string) (string, error) {
	value, err := readVariableOrFile(getenv, variable)
	switch {
	case err != nil:
		return "", err
	case value == "" && getenv(variable+FileVariableSuffix) != "":
		return "", fmt.Errorf("%s%s: %s is empty", variable, FileVariableSuffix, getenv(variable+FileVariableSuffix))
	}
	return value, nil
}

func readVariableOrFile(getenv func(string) string, variable string) (string, error) {
	value, path := strings.TrimSpace(getenv(variable)), getenv(variable+FileVariableSuffix)
	if path == "" {
		return value, nil
	}
	if value != "" {
		return "", fmt.Errorf("%s and %s%s are both set, expected one of them", variable, variable, FileVariableSuffix)
	}
	data, err := readBoundedFile(path)
	if err != nil {
		return "", fmt.Errorf("%s%s: %w", variable, FileVariableSuffix, err)
	}
	if !utf8.Valid(data) {
		return "", fmt.Errorf("%s%s: %s is not UTF-8 text", variable, FileVariableSuffix, path)
	}
	return strings.TrimSpace(strings.TrimPrefix(string(data), "\ufeff")), nil
}

// LoadSecrets reads the variables through getenv, usually os.Getenv, and the files that they name.
// Its errors never contain a secret.
func LoadSecrets(getenv func(string) string) (secrets Secrets, err error) {
	var problems [6]error
	secrets.ClusterSecret, problems[0] = ReadSecret(getenv, ClusterSecretVariable)
	// The files of the optional secrets may be empty: that only removes access.
	secrets.SecondarySecret, problems[1] = readVariableOrFile(getenv, SecondarySecretVariable)
	secrets.ReadToken, problems[2] = readVariableOrFile(getenv, ReadTokenVariable)
	secrets.APIKeys, problems[3] = loadAPIKeys(getenv)
	secrets.Sidecar, problems[4] = LoadSidecarSecrets(getenv)
	secrets.Frontend, problems[5] = loadSecretPair(getenv, FrontendSecretVariable, FrontendSecondarySecretVariable)
	switch err := errors.Join(problems[:]...); {
	case err != nil:
		return Secrets{}, err
	case secrets.Sidecar.containsAny(secrets.ClusterSecret, secrets.SecondarySecret, secrets.ReadToken):
		return Secrets{}, fmt.Errorf("%s equals a secret of the cluster, which every sidecar's host would then have", SidecarSecretVariable)
	case secrets.Frontend.containsAny(secrets.ClusterSecret, secrets.SecondarySecret, secrets.ReadToken),
		secrets.Frontend.containsAny(secrets.Sidecar.Primary, secrets.Sidecar.Secondary):
		return Secrets{}, fmt.Errorf("%s equals another secret, which every front end's host would then have", FrontendSecretVariable)
	case secrets.ClusterSecret == "" && secrets.SecondarySecret+secrets.ReadToken != "":
		return Secrets{}, fmt.Errorf("%s and %s require %s", SecondarySecretVariable, ReadTokenVariable, ClusterSecretVariable)
	case secrets.ReadToken != "" && (secrets.ReadToken == secrets.ClusterSecret || secrets.ReadToken == secrets.SecondarySecret):
		return Secrets{}, fmt.Errorf("%s equals a cluster secret, which gives full control", ReadTokenVariable)
	case strings.ContainsAny(secrets.ClusterSecret+secrets.SecondarySecret+secrets.ReadToken, "\r\n"):
		return Secrets{}, fmt.Errorf("expected one line in each of %s, %s and %s", ClusterSecretVariable, SecondarySecretVariable, ReadTokenVariable)
	}
	return secrets, nil
}

// loadAPIKeys accepts caller:key pairs that are separated by commas or line ends (LF, CRLF or CR),
// and comment lines that start with '#'.
func loadAPIKeys(getenv func(string) string) (map[string]string, error) {
	text, err := ReadSecret(getenv, APIKeysVariable)
	if err != nil {
		return nil, err
	}
	callerByKey := map[string]string{}
	for lineIndex, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n") {
		if strings.HasPrefix(strings.TrimSpace(line), "#") {
			continue
		}
		for index, entry := range strings.Split(line, ",") {
			caller, key, _ := strings.Cut(entry, ":")
			caller, key = strings.TrimSpace(caller), strings.TrimSpace(key)
			invalidIndex := strings.IndexFunc(caller, func(r rune) bool { return r == '"' || !unicode.IsPrint(r) })
			switch position := fmt.Sprintf("%s: entry %d of line %d", APIKeysVariable, index+1, lineIndex+1); {
			case strings.TrimSpace(entry) == "":
			case strings.HasPrefix(caller, "#"):
				return nil, fmt.Errorf("%s starts with '#'; a comment needs a line of its own", position)
			case !utf8.ValidString(caller):
				return nil, fmt.Errorf("%s has a caller that is not UTF-8 text", position)
			case caller == "" || len(strings.Fields(key)) != 1:
				return nil, fmt.Errorf("%s is malformed, expected caller:key pairs, separated by commas or line ends", position)
			case invalidIndex >= 0:
				return nil, fmt.Errorf("%s has the character %U in its caller, expected visible text without quotes",
					position, []rune(caller[invalidIndex:])[0])
			case callerByKey[key] != "":
				return nil, fmt.Errorf("%s repeats the key of an earlier entry", position)
			default:
				callerByKey[key] = caller
			}
		}
	}
	if len(callerByKey) == 0 && getenv(APIKeysVariable+FileVariableSuffix) != "" {
		return nil, fmt.Errorf("%s%s: the file has no caller:key pair", APIKeysVariable, FileVariableSuffix)
	}
	return callerByKey, nil
}

// CheckListeners returns an error if replica would listen off loopback without the secret that protects that
// listener, or with a secret that is too short. replica holds the addresses that are bound: see Replica.BindAddresses.
func (s Secrets) CheckListeners(replica Replica) error {
	var problems []error
	requireVariable := func(variable, key, address string) {
		if !IsLoopbackAddress(address) {
			problems = append(problems, fmt.Errorf("%s is required because the %s address %s of replica %q is not loopback",
				variable, key, address, replica.Name))
		}
	}
	if len(s.APIKeys) == 0 {
		requireVariable(APIKeysVariable, "listen", replica.Listen)
	}
	if s.ClusterSecret == "" {
		requireVariable(ClusterSecretVariable, "peer", replica.Peer)
		requireVariable(ClusterSecretVariable, "admin", replica.Admin)
	}
	return errors.Join(append(problems, s.CheckLengths(replica))...)
}

// CheckLengths is the part of CheckListeners that concerns the secrets that are set.
func (s Secrets) CheckLengths(replica Replica) error {
	var problems []error
	for key, caller := range s.APIKeys {
		if len(key) < minSecretLength && !IsLoopbackAddress(replica.Listen) {
			problems = append(problems, fmt.Errorf("%s: a key of caller %q is too short, expected at least %d characters",
				APIKeysVariable, caller, minSecretLength))
		}
	}
	// A short secret is allowed beside a long one, so that a running cluster can rotate away from it.
	minLength := computeMinSecretLength(replica)
	if s.ClusterSecret != "" && max(len(s.ClusterSecret), len(s.SecondarySecret)) < minLength {
		problems = append(problems, fmt.Errorf("%s is too short, expected at least %d characters, as from `openssl rand -hex 32`; "+
			"to rotate a running cluster's secret, set the new one as %s", ClusterSecretVariable, minLength, SecondarySecretVariable))
	}
	if s.ReadToken != "" && len(s.ReadToken) < minLength {
		problems = append(problems, fmt.Errorf("%s is too short, expected at least %d characters", ReadTokenVariable, minLength))
	}
	return errors.Join(problems...)
}

// HasShortSecret reports whether replica accepts a cluster secret that CheckListeners allows only during a rotation.
func (s Secrets) HasShortSecret(replica Replica) bool {
	return s.SecondarySecret != "" && min(len(s.ClusterSecret), len(s.SecondarySecret)) < computeMinSecretLength(replica)
}

func computeMinSecretLength(replica Replica) int {
	if IsLoopbackAddress(replica.Peer) && IsLoopbackAddress(replica.Admin) {
		return minLoopbackSecretLength
	}
	return minSecretLength
}

// LoadAPIKey returns the bearer key for the pool's servers, or "" if the pool sets no api_key_env.
func (p *Pool) LoadAPIKey(getenv func(string) string) (string, error) {
	if p.APIKeyEnv == "" {
		return "", nil
	}
	switch key, err := ReadSecret(getenv, p.APIKeyEnv); {
	case err != nil:
		return "", fmt.Errorf("pool %q: api_key_env: %w", p.Model, err)
	case key == "":
		return "", fmt.Errorf("pool %q: api_key_env: environment variable %s is unset or empty", p.Model, p.APIKeyEnv)
	case strings.ContainsFunc(key, unicode.IsControl):
		return "", fmt.Errorf("pool %q: api_key_env: %s contains a line end or another control character", p.Model, p.APIKeyEnv)
	default:
		return key, nil
	}
}
