package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/server"
)

type configCommand struct {
	Check configCheckCommand `cmd:"" help:"Check the configuration and every file that it names."`
}

type configCheckCommand struct {
	configFlag
	Print bool `help:"Also print the settings in effect, with defaults and environment overrides."`
}

func (c *configCheckCommand) Run(console *Console, loaded config.Config, secrets *config.Secrets) error {
	if err := errors.Join(checkDirectoryEntry(loaded, secrets), checkCertificate(console, loaded.Devices), auth.CheckSavedOwners(loaded.DataDirectory, loaded.ListProviders()),
		server.CheckUnusedDatabase(loaded)); err != nil {
		return err
	}
	if entries, err := os.ReadDir(loaded.DataDirectory); errors.Is(err, os.ErrPermission) {
		console.printNotice("Warning: %v. The server's user must own that directory, also after a restore by root.", err)
	} else if len(entries) == 0 && !loaded.Nodes.ServesOnlyDevices {
		console.printNotice("Warning: %s has no readable database. The server stays unready until it has recovered one from its mirrors.", loaded.DataDirectory)
	}
	if len(loaded.Nodes.Addresses) == 2 && !loaded.Nodes.ServesOnlyDevices {
		console.printNotice("Warning: nodes.addresses has two nodes, so the loss of either stops the server.")
	}
	if !c.Print {
		console.printLine("The configuration of %s is valid.", loaded.ServerName)
		return nil
	}
	encoded, err := loaded.Encode()
	if err != nil {
		return err
	}
	_, err = console.Stdout.Write(encoded)
	return err
}

func checkDirectoryEntry(loaded config.Config, secrets *config.Secrets) error {
	path := loaded.Federation.DirectoryFile
	listing, err := loaded.ReadDirectory()
	if err != nil {
		return err
	}
	_, err = listing.GetActiveServer(loaded.ServerName)
	if err == nil {
		_, err = listing.SelectSigningKey(loaded.ServerName, secrets.SigningKeys)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, name := range slices.Sorted(maps.Keys(loaded.Federation.AddressOverrides)) {
		if _, isListed := listing.GetServer(name); !isListed {
			return fmt.Errorf("federation.address_overrides names the server %q, which %s does not list", name, path)
		}
	}
	return nil
}

func checkCertificate(console *Console, devices config.Devices) error {
	if !devices.HasTLS() {
		return nil
	}
	loaded, err := gateway.LoadCertificate(devices)
	if err != nil {
		return err
	}
	expiry := loaded.Leaf.NotAfter.Format(time.DateOnly)
	switch remaining := time.Until(loaded.Leaf.NotAfter); {
	case remaining < 0:
		return fmt.Errorf("%s: the certificate expired on %s", devices.CertificateFile, expiry)
	case remaining < gateway.CertificateWarningPeriod:
		console.printNotice("Warning: %s expires on %s.", devices.CertificateFile, expiry)
	}
	return nil
}
