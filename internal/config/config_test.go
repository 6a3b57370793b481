package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const minimalFile = `server_name = "a.example"
[federation]
directory_authority = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="
[devices]
listen_address = "127.0.0.1:8443"
`

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}

func TestLoadIgnoresEditorDifferences(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "Zürich stadt")
	checkNoError(t, os.Mkdir(directory, 0o700))
	load := func(text string) Config {
		path := filepath.Join(directory, "rollcall.toml")
		checkNoError(t, os.WriteFile(path, []byte(text), 0o600))
		c, err := Load(path)
		checkNoError(t, err)
		return c
	}
	clean := load(minimalFile)
	if clean.KeyFile != filepath.Join(directory, "rollcall.key") || clean.Devices.CertificateFile != "" {
		t.Errorf("paths: %+v", clean)
	}
	untidy := load("\ufeff" + strings.NewReplacer("\"\n", " \" \r\n  ", `= "`, `= " `).Replace(minimalFile))
	if !reflect.DeepEqual(clean, untidy) {
		t.Errorf("loaded %+v, expected %+v", untidy, clean)
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for _, c := range []struct{ addition, expected string }{
		{"listen = 1", `f:6: "devices.listen": unknown key`},
		{"[limit]", `f:6: "limit": unknown key`},
		{"is_behind_proxy = ", "f:6: "},
		{`listen_address = ":1"`, "f:6: "},
		{`certificate_file = "c"`, "f: devices.private_key_file: a value is required"},
		{"[limits]\n# comment\nmax_call_size = 24001", "f:8: limits.max_call_size: expected 1 to 24000, not 24001"},
		{"[limits]\nrequest_burst = 0", "f:7: limits.request_burst: expected 1 to"},
		{"[limits]\nmax_call_size = 'many'", "f:7: limits.max_call_size: expected a whole number"},
		{"[limits]\nmax_call_size = '100'", "f:7: limits.max_call_size: expected a whole number without quotes"},
		{"is_behind_proxy =\u00a0true", "no-break space"},
		{"is_behind_proxy = 'true'", "f:6: devices.is_behind_proxy: expected true or false"},
		{"issuer = 'https://id.example'", "unknown key; [oidc] has a key of that name"},
		{"[log]\nformat = 'json'\n[log]\nformat = 'text'", "f:9: log.format: line 7 sets another value"},
		{"[Log]\nformat = 'json'\n[log]\nformat = 'text'", "f:9: log.format: line 7 sets another value"},
		{"[log]\nFormat = 'json'\nformat = 'text'", "f:8: log.format: line 7 has the same key"},
		{"[log]\nlevel = 'loud'", "f:7: log.level: expected 'DEBUG', 'INFO', 'WARN' or 'ERROR'"},
		{"[log]\nformat = 'xml'", "f:7: log.format: "},
		{"[oidc]\nissuer = 'http://id.example'\naudience = 'a'", "f:7: oidc.issuer: expected an https URL"},
		{"[oidc]\nissuer = 'https://id.example'", "oidc.audience: a value is required"},
		{"[debug]\npprof_address = ':6060'", "f:7: debug.pprof_address: expected a loopback address"},
		{"[debug]\nwall_clock_offset = '5 minutes'", "f:7: "},
		{"[federation.address_overrides]\n'b.example' = 'host'", "f:6: federation.address_overrides: b.example: expected host:port"},
	} {
		_, err := parse("f", []byte(minimalFile+c.addition+"\n"), nil)
		checkError(t, err, c.expected)
	}
	_, err := parse("f", []byte(minimalFile+"[limits]\nmax_call_size = 24000"), nil)
	checkNoError(t, err)
}

func TestErrorNamesEachMistake(t *testing.T) {
	text := strings.Replace(minimalFile, `"a.example"`, "5", 1) + `listen = 1
[limits]
max_call_size = 'many'
request_burst = 0
[logs]
level = 'loud'
[log]
format = json
level = 'loud'
`
	_, err := parse("f", []byte(text), nil)
	expected := []string{"f:1: ", "f:6: ", "f:8: limits.max_call_size: ", "f:9: limits.request_burst: ", "f:10: ", "f:13: ", "f:14: log.level: "}
	for _, part := range expected {
		checkError(t, err, part)
	}
	if err != nil && strings.Count(err.Error(), "\n") != len(expected)-1 {
		t.Errorf("error = %v, expected %d lines", err, len(expected))
	}
}

func TestPlainTextNeedsLoopbackOrProxy(t *testing.T) {
	for settings, isAccepted := range map[Devices]bool{
		{ListenAddress: "[::1]:1"}:                                       true,
		{ListenAddress: "localhost:1"}:                                   true,
		{ListenAddress: ":1"}:                                            false,
		{ListenAddress: "192.0.2.1:1"}:                                   false,
		{ListenAddress: "localhost.example:1"}:                           false,
		{ListenAddress: ":1", IsBehindProxy: true}:                       true,
		{ListenAddress: ":1", CertificateFile: "c", PrivateKeyFile: "k"}: true,
	} {
		c, err := parse("f", []byte(minimalFile), nil)
		checkNoError(t, err)
		if c.Devices = settings; (c.Validate() == nil) != isAccepted {
			t.Errorf("%+v: %v", settings, c.Validate())
		}
	}
}

func TestEnvironmentOverrides(t *testing.T) {
	c, err := parse("/etc/f", []byte(minimalFile), []string{
		"ROLLCALL_SERVER_NAME=b.example", "ROLLCALL_KEY_FILE=key", "ROLLCALL_LIMITS_MAX_CALL_SIZE= 5", "ROLLCALL_LOG_LEVEL=debug",
		"ROLLCALL_DEVICES_IS_BEHIND_PROXY=true", "ROLLCALL_FEDERATION_ADDRESS_OVERRIDES=c=h:1, d=h:2", "ROLLCALL_TOKEN=for the commands",
	})
	checkNoError(t, err)
	keyFile, err := filepath.Abs("key")
	checkNoError(t, err)
	if c.ServerName != "b.example" || c.KeyFile != keyFile || c.DataDirectory != "/etc/data" || c.Limits.MaxCallSize != 5 ||
		c.Log.Level != slog.LevelDebug || !c.Devices.IsBehindProxy || c.Federation.AddressOverrides["d"] != "h:2" {
		t.Errorf("loaded %+v", c)
	}
	for variable, expected := range map[string]string{
		"ROLLCALL_LIMITS_MAX_CALL_SIZE=x": "ROLLCALL_LIMITS_MAX_CALL_SIZE: expected an integer",
		"ROLLCALL_LIMITS_MAX_CALLS=1":     "ROLLCALL_LIMITS_MAX_CALLS: unknown setting",
		"ROLLCALL_DEVICES_PORT=443":       "ROLLCALL_DEVICES_PORT: unknown setting",
		"ROLLCALL_LOG_LEVEL=loud":         "expected 'DEBUG', ",
		"ROLLCALL_SERVER_NAME=A":          "ROLLCALL_SERVER_NAME: server_name: ",
	} {
		_, err := parse("f", []byte(minimalFile), []string{variable})
		checkError(t, err, expected)
	}
}

func TestEncodeRoundTrip(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		c, err := parse("/etc/f", []byte(minimalFile), nil)
		checkNoError(t, err)
		c.DataDirectory = "/" + rapid.String().Draw(rt, "directory") + "/data"
		c.Federation.AddressOverrides = rapid.MapOfN(rapid.StringMatching(`[a-z.-]{1,9}`), rapid.Just("[::1]:8448"), 1, 3).Draw(rt, "overrides")
		c.Federation.DirectoryAuthority = rapid.SliceOfN(rapid.Byte(), keySize, keySize).Draw(rt, "authority")
		c.Debug.WallClockOffset = Duration(rapid.Int64Range(-int64(time.Hour), int64(time.Hour)).Draw(rt, "offset"))
		c.Log.Level = rapid.SampledFrom([]slog.Level{slog.LevelDebug, slog.LevelWarn}).Draw(rt, "level")
		text, err := c.Encode()
		checkNoError(t, err)
		if parsed, err := parse("/etc/f", text, nil); err != nil || !reflect.DeepEqual(parsed, c) {
			rt.Fatalf("parsed %+v, %v from:\n%s", parsed, err, text)
		}
	})
}

func TestReferenceListsEverySetting(t *testing.T) {
	reference, err := os.ReadFile("../../docs/configuration.md")
	checkNoError(t, err)
	for _, s := range listSettings("", reflect.ValueOf(Config{})) {
		if !strings.Contains(string(reference), "`"+s.key+"`") {
			t.Errorf("docs/configuration.md lacks %s", s.key)
		}
	}
}

func FuzzParse(f *testing.F) {
	template, err := NewDefault().Encode()
	checkNoError(f, err)
	secrets, err := GenerateSecrets().encode()
	checkNoError(f, err)
	f.Add(template, "ROLLCALL_LOG_LEVEL=warn")
	f.Add([]byte(minimalFile), "ROLLCALL_FEDERATION_ADDRESS_OVERRIDES=a=b:1")
	f.Add(secrets, "")
	f.Fuzz(func(t *testing.T, text []byte, variable string) {
		if c, err := parse("f", text, []string{variable}); err == nil {
			checkNoError(t, c.Validate())
		}
		if secrets, err := parseSecrets("f", text); err == nil && len(secrets.GetPublicKey()) != keySize {
			t.Fatal("accepted a key file without a usable signing key")
		}
	})
}

func TestNodeSettings(t *testing.T) {
	const addresses = "ROLLCALL_NODES_ADDRESSES="
	for _, test := range []struct{ address, addresses, expectedError string }{
		{"a:1", "a:1, b:1,c:1", ""},
		{"a:1", "a:1,b:1", ""},
		{"a:1", "", "expected 1 to 7 addresses"},
		{"a:1", "a:1,b:1,c:1,d:1,e:1,f:1,g:1,h:1", "expected 1 to 7 addresses"},
		{"a:1", "a:1,b:1,b:1", "listed twice"},
		{"d:1", "a:1,b:1,c:1", "must include nodes.address"},
		{"0.0.0.0:1", "0.0.0.0:1,b:1,c:1", "that other nodes can dial"},
		{"", "a:1,b:1,c:1", "nodes.address: expected"},
	} {
		_, err := parse("f", []byte(minimalFile), []string{"ROLLCALL_NODES_ADDRESS=" + test.address, addresses + test.addresses})
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v: got %v", test, err)
		}
	}
	for address, isValid := range map[string]bool{"d:1": true, "a:1": false, "": false} {
		_, err := parse("f", []byte(minimalFile), []string{"ROLLCALL_NODES_ADDRESS=" + address, addresses + "a:1", "ROLLCALL_NODES_SERVES_ONLY_DEVICES=true"})
		if (err == nil) != isValid {
			t.Errorf("a node at %q that only serves devices: got %v", address, err)
		}
	}
	if text, err := NewDefault().Encode(); err != nil || strings.Contains(string(text), "[nodes]") {
		t.Errorf("earlier versions refuse the file of a single node (%v):\n%s", err, text)
	}
}

func TestMistakesInTheNodesTable(t *testing.T) {
	const table = minimalFile + "\n[nodes]\n"
	loaded, err := parse("f", []byte(table+"address = 'a:1'\naddresses = ['a:1', ' b:1']"), nil)
	if err != nil || loaded.Nodes.Addresses[1] != "b:1" {
		t.Errorf("the addresses are %q (%v), expected them without spaces", loaded.Nodes.Addresses, err)
	}
	for settings, expected := range map[string]string{
		"address = 'a:1'\naddresses = ['a:1', 'b :1']": "nodes.addresses: expected",
		"device_url = '10.0.0.1:8443'":                 "nodes.device_url: expected",
	} {
		if _, err := parse("f", []byte(table+settings), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave %v, expected an error with %q", settings, err, expected)
		}
	}
}

func TestVariablesOfAKubernetesServiceAreIgnored(t *testing.T) {
	for _, suffix := range []string{
		"SERVICE_HOST=10.0.0.1", "SERVICE_PORT=8448", "SERVICE_PORT_PEER_LINKS=8448", "PORT=tcp://10.0.0.1:8448",
		"PORT_8448_TCP=tcp://10.0.0.1:8448", "PORT_8448_TCP_PROTO=tcp", "PORT_8448_TCP_PORT=8448", "PORT_8448_TCP_ADDR=10.0.0.1",
	} {
		_, err := parse("f", []byte(minimalFile), []string{"ROLLCALL_FEDERATION_" + suffix, "ROLLCALL_DEVICES_HEADLESS_" + suffix})
		checkNoError(t, err)
	}
}

func TestBlockAppendedToAWrittenFileTakesEffect(t *testing.T) {
	expected, err := parse("/etc/f", []byte(minimalFile), nil)
	checkNoError(t, err)
	written, err := expected.Encode()
	checkNoError(t, err)
	const blocks = "\n[oidc]\nissuer = 'https://id.example'\naudience = 'rollcall'\nuser_claim = 'email'\n  [ log ] # JSON\nformat = 'json'\n"
	actual, err := parse("/etc/f", append(written, blocks...), nil)
	checkNoError(t, err)
	expected.OIDC, expected.Log.Format = OIDC{Issuer: "https://id.example", Audience: "rollcall", UserClaim: "email"}, "json"
	if expected.Federation.AddressOverrides = map[string]string{}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("loaded %+v, expected %+v", actual, expected)
	}
}
