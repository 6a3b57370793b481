package runner

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
)

// PreviousSDK is the Go SDK of an earlier release. Only a binary from ../previous/build.sh has one.
var PreviousSDK driver.SDK

// Previous selects the servers and devices that run an earlier release.
type Previous struct {
	ServerExecutable string
	Servers          []int
	DeviceFraction   float64
}

func (r *run) validatePrevious() error {
	servers := r.plan.Scenario.Servers
	for _, server := range r.Previous.Servers {
		if server < 0 || server >= servers.Count {
			return fmt.Errorf("previous server %d is not one of the scenario's %d servers", server, servers.Count)
		}
	}
	switch fraction := r.Previous.DeviceFraction; {
	case !(0 <= fraction && fraction <= 1):
		return fmt.Errorf("the fraction of previous devices is %v, expected 0 to 1", fraction)
	case fraction > 0 && PreviousSDK == nil:
		return errors.New("this binary has no previous SDK: build it with internal/bench/previous/build.sh")
	}
	return nil
}

// applyPreviousRelease replaces the executable and the empty database of a previous server. It removes the settings that have
// their default value from its configuration file, because an earlier release refuses one that it does not know.
func (r *run) applyPreviousRelease(server *localServer) error {
	if !slices.Contains(r.Previous.Servers, server.Index) {
		return nil
	}
	server.Command[0] = r.Previous.ServerExecutable
	defaultConfig := config.NewDefault()
	defaultContent, encodeError := defaultConfig.Encode()
	content, readError := os.ReadFile(server.ConfigFile)
	var settings, defaults map[string]any
	err := errors.Join(encodeError, readError, toml.Unmarshal(content, &settings), toml.Unmarshal(defaultContent, &defaults))
	if err != nil {
		return err
	}
	removeDefaults(settings, defaults)
	content, err = toml.Marshal(settings)
	if err != nil {
		return err
	}
	if err := atomicfile.Replace(server.ConfigFile, content, 0o644); err != nil || r.isResumed || server.NodeIndex > 0 {
		return err
	}
	if err := os.RemoveAll(server.Config.DataDirectory); err != nil {
		return err
	}
	command := exec.CommandContext(r.ctx, server.Command[0], "init", server.Config.ServerName, "--database-only", "--output-directory", filepath.Dir(server.ConfigFile))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("create the database of %s with %s: %w: %s", server.Config.ServerName, server.Command[0], err, output)
	}
	return nil
}

func removeDefaults(settings, defaults map[string]any) {
	for name, value := range settings {
		table, isTable := value.(map[string]any)
		defaultTable, _ := defaults[name].(map[string]any)
		if reflect.DeepEqual(value, defaults[name]) {
			delete(settings, name)
		} else if isTable {
			removeDefaults(table, defaultTable)
		}
	}
}
