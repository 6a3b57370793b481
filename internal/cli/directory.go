package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"strings"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/keypem"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type directoryCommand struct {
	Create                directoryCreateCommand                `cmd:"" help:"Create an authority key and an empty directory."`
	Add                   directoryAddCommand                   `cmd:"" help:"Add a server."`
	SetAddress            directorySetAddressCommand            `cmd:"" help:"Change a server's federation address."`
	RotateKey             directoryRotateKeyCommand             `cmd:"" help:"Make a new key current for a server, after 'rollcall key rotate' there."`
	ReportTheft           directoryReportTheftCommand           `cmd:"" help:"Have a server retire its earlier signing keys in each of its rooms, after a rotation."`
	Revoke                directoryRevokeCommand                `cmd:"" help:"Exclude a server for good."`
	SetMinimumRoomVersion directorySetMinimumRoomVersionCommand `cmd:"" help:"Require a room version of every server, once all are upgraded. New rooms then have it, and others can be upgraded."`
	ReplaceAuthority      directoryReplaceAuthorityCommand      `cmd:"" help:"Sign the directory with a new authority key, after the old one was lost or stolen."`
	Show                  directoryShowCommand                  `cmd:"" help:"Check the signature of a directory file and list its servers."`
	Publish               directoryPublishCommand               `cmd:"" help:"Install a directory file on one server, which spreads it to the others."`
}

type directoryFileFlag struct {
	File string `short:"f" default:"directory.toml" help:"The directory file."`
}

type authorityFlags struct {
	directoryFileFlag
	AuthorityKey string `default:"authority.key" help:"The file with the private key that signs the directory."`
}

// directoryEdit returns the successor of current.
type directoryEdit func(current *directory.Directory, authority ed25519.PrivateKey) (*directory.Directory, error)

func (f authorityFlags) editDirectory(ctx context.Context, console *Console, edit directoryEdit) error {
	authority, err := readAuthorityKey(f.AuthorityKey)
	if err != nil {
		return err
	}
	unlock, err := atomicfile.LockForEdit(ctx, f.File)
	if err != nil {
		return err
	}
	defer unlock()
	current, err := directory.ReadFile(f.File, authority.Public().(ed25519.PublicKey))
	if err != nil {
		return err
	}
	next, err := edit(current, authority)
	if err != nil {
		return err
	}
	if err := atomicfile.Replace(f.File, next.EncodeFile(), 0o644); err != nil {
		return err
	}
	console.printLine("Wrote version %d to %s. It takes effect with `rollcall directory publish`.", next.GetVersion(), f.File)
	return nil
}

// readAuthorityKey reads the directory authority's private key from the file at path.
func readAuthorityKey(path string) (ed25519.PrivateKey, error) {
	content, err := config.ReadSecretFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the authority key: %w", err)
	}
	key, err := keypem.Parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// createAuthority writes a new authority key and version 1 of its directory. It replaces no file.
func createAuthority(keyPath, directoryPath string, minimumRoomVersion uint32, servers ...directory.Server) (*directory.Directory, error) {
	if err := checkAbsent(keyPath, directoryPath); err != nil {
		return nil, err
	}
	_, authority, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	created, err := directory.CreateForRoomVersion(authority, minimumRoomVersion, servers...)
	if err != nil {
		return nil, err
	}
	if err := keypem.CreateFile(keyPath, authority); err != nil {
		return nil, err
	}
	return created, atomicfile.Create(directoryPath, created.Encode(), 0o644)
}

// publicKeyArgument is an Ed25519 public key in base64.
type publicKeyArgument struct{ key ed25519.PublicKey }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *publicKeyArgument) UnmarshalText(text []byte) (err error) {
	a.key, err = directory.ParsePublicKey(string(text))
	return err
}

type directoryCreateCommand struct {
	authorityFlags
	MinimumRoomVersion uint32 `default:"4" help:"The room version that every server must support."`
}

func (c *directoryCreateCommand) Validate() error { return validateRoomVersion(c.MinimumRoomVersion) }

func validateRoomVersion(roomVersion uint32) error {
	if roomVersion < event.RoomVersion3 || roomVersion > event.LatestRoomVersion {
		return fmt.Errorf("the room version is %d, expected %d to %d", roomVersion, event.RoomVersion3, event.LatestRoomVersion)
	}
	return nil
}

func (c *directoryCreateCommand) Run(console *Console) error {
	created, err := createAuthority(c.AuthorityKey, c.File, c.MinimumRoomVersion)
	if err != nil {
		return err
	}
	console.printNotice("Created %s and %s. Keep the key off the servers: its holder decides who is in the federation.", c.AuthorityKey, c.File)
	console.printNotice("Each operator passes this public key to `rollcall init --authority`:")
	console.printLine("%s", directory.FormatPublicKey(created.GetAuthority()))
	return nil
}

type directoryEntryArguments struct {
	authorityFlags
	Name string `arg:"" help:"The server's name."`
}

type directoryAddCommand struct {
	directoryEntryArguments
	Address string            `arg:"" help:"The host:port at which other servers reach its federation listener."`
	Key     publicKeyArgument `arg:"" help:"Its public key, from 'rollcall init' or 'rollcall key show'."`
}

func (c *directoryAddCommand) Run(ctx context.Context, console *Console) error {
	return c.editDirectory(ctx, console, func(current *directory.Directory, authority ed25519.PrivateKey) (*directory.Directory, error) {
		return current.AddServer(authority, directory.Server{Name: c.Name, Address: c.Address, CurrentKey: c.Key.key})
	})
}

type directorySetAddressCommand struct {
	directoryEntryArguments
	Address        string   `arg:"" help:"The new host:port."`
	OtherAddresses []string `arg:"" optional:"" help:"Those of the server's other nodes."`
}

func (c *directorySetAddressCommand) Run(ctx context.Context, console *Console) error {
	return c.editDirectory(ctx, console, func(current *directory.Directory, authority ed25519.PrivateKey) (*directory.Directory, error) {
		return current.ChangeAddress(authority, c.Name, c.Address, c.OtherAddresses...)
	})
}

type directoryRotateKeyCommand struct {
	directoryEntryArguments
	Key publicKeyArgument `arg:"" help:"The public key that 'rollcall key rotate' printed."`
}

func (c *directoryRotateKeyCommand) Run(ctx context.Context, console *Console) error {
	return c.editDirectory(ctx, console, func(current *directory.Directory, authority ed25519.PrivateKey) (*directory.Directory, error) {
		return current.RotateKey(authority, c.Name, c.Key.key)
	})
}

type directoryReportTheftCommand struct{ directoryEntryArguments }

func (c *directoryReportTheftCommand) Run(ctx context.Context, console *Console) error {
	return c.editDirectory(ctx, console, func(current *directory.Directory, authority ed25519.PrivateKey) (*directory.Directory, error) {
		return current.ReportStolenKeys(authority, c.Name)
	})
}

type directoryRevokeCommand struct{ directoryEntryArguments }

func (c *directoryRevokeCommand) Run(ctx context.Context, console *Console) error {
	return c.editDirectory(ctx, console, func(current *directory.Directory, authority ed25519.PrivateKey) (*directory.Directory, error) {
		return current.RevokeServer(authority, c.Name)
	})
}

type directorySetMinimumRoomVersionCommand struct {
	authorityFlags
	RoomVersion uint32 `arg:"" help:"The room version. It cannot be lowered again."`
}

func (c *directorySetMinimumRoomVersionCommand) Validate() error {
	return validateRoomVersion(c.RoomVersion)
}

func (c *directorySetMinimumRoomVersionCommand) Run(ctx context.Context, console *Console) error {
	return c.editDirectory(ctx, console, func(current *directory.Directory, authority ed25519.PrivateKey) (*directory.Directory, error) {
		return current.RaiseMinimumRoomVersion(authority, c.RoomVersion)
	})
}

type directoryReplaceAuthorityCommand struct {
	authorityFlags
	Installed []string `placeholder:"FILE" sep:"none" help:"A directory file that a server has installed, if a thief may have published it. Its further servers stay listed as revoked, and its further keys as retired. Repeatable."`
}

func (c *directoryReplaceAuthorityCommand) Run(ctx context.Context, console *Console) error {
	unlock, err := atomicfile.LockForEdit(ctx, c.File)
	if err != nil {
		return err
	}
	defer unlock()
	current, err := directory.ReadFile(c.File, nil)
	if err = cmp.Or(err, checkAbsent(c.AuthorityKey)); err != nil {
		return err
	}
	installed := make([]*directory.Directory, len(c.Installed))
	for index, path := range c.Installed {
		installed[index], err = directory.ReadFile(path, nil)
		if err != nil {
			return err
		}
	}
	_, authority, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	replaced, err := current.ReplaceAuthority(authority, installed...)
	if err != nil {
		return err
	}
	if err := keypem.CreateFile(c.AuthorityKey, authority); err != nil {
		return err
	}
	if err := atomicfile.Replace(c.File, replaced.EncodeFile(), 0o644); err != nil {
		return err
	}
	console.printNotice("Created %s and signed %s with it. Each operator installs that file, sets directory_authority to this key, and restarts:", c.AuthorityKey, c.File)
	console.printLine("%s", directory.FormatPublicKey(replaced.GetAuthority()))
	return nil
}

type directoryShowCommand struct{ directoryFileFlag }

func (c *directoryShowCommand) Run(console *Console) error {
	shown, err := directory.ReadFile(c.File, nil)
	if err != nil {
		return err
	}
	table := terminal.NewTable(console.Stdout)
	table.AddRow("version", shown.GetVersion())
	table.AddRow("authority", directory.FormatPublicKey(shown.GetAuthority()))
	table.AddRow("rooms", fmt.Sprintf("minimum version %d", shown.GetMinimumRoomVersion()))
	if count := shown.CountArchivedKeys(); count > 0 {
		table.AddRow("archived keys", count)
	}
	table.AddRow()
	table.AddRow("SERVER", "ADDRESS", "CURRENT KEY", "RETIRED KEYS", "STATE")
	for _, server := range shown.ListServers() {
		state := "active"
		if server.IsRevoked {
			state = "revoked"
		} else if server.LastStolenKey != nil {
			state += ", stolen key " + directory.FormatPublicKey(server.LastStolenKey)
		}
		table.AddRow(server.Name, strings.Join(server.ListAddresses(), " "), directory.FormatPublicKey(server.CurrentKey), len(server.RetiredKeys), state)
	}
	return table.Flush()
}

type directoryPublishCommand struct {
	directoryFileFlag
	adminFlags
}

func (c *directoryPublishCommand) Run(ctx context.Context, console *Console) error {
	published, err := directory.ReadFile(c.File, nil)
	if err != nil {
		return err
	}
	admin, err := c.newAdminClient()
	if err != nil {
		return err
	}
	response, err := admin.PublishDirectory(ctx, &pb.PublishDirectoryRequest{Directory: published.Encode()})
	if err != nil {
		return err
	}
	console.printLine("The server runs directory version %d, and passes it on to its peers.", response.Version)
	return nil
}
