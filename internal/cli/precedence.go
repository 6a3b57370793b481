package cli

import (
	"os"

	"github.com/alecthomas/kong"

	"github.com/rollcall/rollcall/internal/platform/redact"
)

// applyPrecedence makes a flag beat the variables of other flags, and names a server that only the environment has selected.
// The order is --server, then --config or --as, then ROLLCALL_SERVER, then ROLLCALL_CONFIG.
func applyPrecedence(parsed *kong.Context, console *Console) {
	isGiven, flags := map[string]bool{}, map[string]*kong.Flag{}
	for _, element := range parsed.Path {
		if element.Flag != nil {
			isGiven[element.Flag.Name] = true
		}
	}
	for _, flag := range parsed.Flags() {
		flags[flag.Name] = flag
	}
	if flags["server"] == nil || isGiven["server"] {
		return
	}
	serverURL := flags["server"].Target.String()
	switch {
	case serverURL != "" && (isGiven["config"] || isGiven["as"]):
		// The credentials in the environment are those of ROLLCALL_SERVER.
		for _, name := range []string{"server", "token", "admin-token"} {
			if flags[name] != nil && !isGiven[name] {
				flags[name].Target.SetString("")
			}
		}
		console.printNotice("Using the server of %s, not ROLLCALL_SERVER.", flags["config"].Target)
	case serverURL != "":
		console.printNotice("Using ROLLCALL_SERVER=%s.", redact.RemoveSecrets(serverURL))
	case !isGiven["config"] && os.Getenv("ROLLCALL_CONFIG") != "":
		console.printNotice("Using ROLLCALL_CONFIG=%s.", flags["config"].Target)
	case isGiven["config"] && flags["admin-token"] != nil && !isGiven["admin-token"]:
		// ROLLCALL_ADMIN_TOKEN remains for a user who cannot read the key file.
		if _, _, err := (configFlag{flags["config"].Target.String()}).loadServerFiles(); err == nil {
			flags["admin-token"].Target.SetString("")
		}
	}
}
