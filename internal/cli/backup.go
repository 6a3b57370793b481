package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// standardStream is the file name for standard input or output.
const standardStream = "-"

type backupCommand struct {
	adminFlags
	File string `arg:"" help:"The new tar archive, or - for standard output."`
}

func (c *backupCommand) Run(ctx context.Context, console *Console) error {
	if c.File != standardStream {
		if err := checkAbsent(c.File); err != nil {
			return err
		}
	}
	admin, err := c.newAdminClient()
	if err != nil {
		return err
	}
	status, err := admin.GetStatus(ctx, &pb.GetStatusRequest{})
	if err != nil {
		return err
	}
	stream, err := admin.CreateBackup(ctx, &pb.CreateBackupRequest{})
	if err != nil {
		return err
	}
	defer stream.Close()
	archive := &backupReader{stream: stream}
	if c.File == standardStream {
		_, err = io.Copy(console.Stdout, archive)
	} else {
		err = atomicfile.CreateFrom(c.File, archive, 0o600)
	}
	if err == nil {
		console.printNotice("Saved %d bytes of server %s. A restore also needs the configuration and key files, which the archive omits, and a directory file.", archive.size, status.ServerName)
	}
	return err
}

// backupReader concatenates the chunks of a stream. A broken stream gives its error, never io.EOF.
type backupReader struct {
	stream  *connect.ServerStreamForClient[pb.CreateBackupResponse]
	pending []byte
	size    int64
}

func (r *backupReader) Read(buffer []byte) (int, error) {
	for len(r.pending) == 0 {
		hasChunk := r.stream.Receive()
		if !hasChunk {
			return 0, cmp.Or(r.stream.Err(), io.EOF)
		}
		r.pending = r.stream.Msg().Chunk
	}
	count := copy(buffer, r.pending)
	r.pending, r.size = r.pending[count:], r.size+int64(count)
	return count, nil
}

type restoreCommand struct {
	configFlag
	File    string `arg:"" help:"The archive of 'rollcall backup', or - for standard input."`
	NoPeers bool   `help:"State that the federation has had no other server, so that no mirror has later events."`
}

func (c *restoreCommand) Run(ctx context.Context, console *Console, loaded config.Config, secrets *config.Secrets) error {
	if err := checkHasDatabase(loaded); err != nil {
		return err
	}
	archive := console.Stdin
	if c.File != standardStream {
		file, err := os.Open(c.File)
		if err != nil {
			return err
		}
		defer file.Close()
		archive = file
	}
	// A signal must end a read of archive that has stalled.
	reader, writer := io.Pipe()
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
	go func() {
		_, err := io.Copy(writer, archive)
		writer.CloseWithError(err)
	}()
	check := func(restored *store.Store) error { return checkArchiveOwner(restored, loaded, secrets) }
	if err := store.Restore(store.Options{Directory: loaded.DataDirectory}, reader, check, func(*store.Store) error { return c.checkPeers(loaded) }); err != nil {
		return err
	}
	console.printLine("Restored server %s in %s. When the server starts, it fetches newer events from its mirrors and peers, and is ready once its mirrors have answered.", loaded.ServerName, loaded.DataDirectory)
	return nil
}

// checkPeers refuses an unpacked archive with which the server would wait for no mirror, unless directory_file shows that no
// version has been installed since the backup.
func (c *restoreCommand) checkPeers(loaded config.Config) error {
	identityPath := filepath.Join(loaded.DataDirectory, directory.IdentityFileName)
	identity, _ := os.ReadFile(identityPath) // The archives of release 0.3 lack it.
	if err := os.RemoveAll(identityPath); err != nil || c.NoPeers {
		return err
	}
	current, err := loaded.ReadDirectory()
	if err != nil {
		return err
	}
	if len(mirror.ChooseMirrors(current, loaded.ServerName)) > 0 || len(identity) > 0 && string(identity) == loaded.GetDirectoryLocation().ReadFileIdentity() {
		return nil
	}
	return fmt.Errorf("neither the backup nor %s lists another server, so this server would not fetch later events, such as bans, from a mirror; "+
		"replace that file with the federation's newest directory, or pass --no-peers if there is no other server", loaded.Federation.DirectoryFile)
}

// checkArchiveOwner refuses the unpacked archive of another server.
func checkArchiveOwner(restored *store.Store, loaded config.Config, secrets *config.Secrets) error {
	namePath := filepath.Join(loaded.DataDirectory, store.ServerNameFileName)
	if name, err := os.ReadFile(namePath); err == nil && string(name) != loaded.ServerName {
		return fmt.Errorf("the archive is of server %.200q, but server_name is %q", name, loaded.ServerName)
	}
	if _, err := mirror.ReadAccountOwners(restored, loaded.ServerName, secrets.StorageSecret); err != nil {
		return fmt.Errorf("server %s: %w", loaded.ServerName, err)
	}
	return os.RemoveAll(namePath)
}
