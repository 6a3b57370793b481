package cli

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"os"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/config"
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
		console.printNotice("Saved %d bytes. A restore also needs the configuration and key files, which the archive omits, and a directory file.", archive.size)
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
	File string `arg:"" help:"The archive of 'rollcall backup', or - for standard input."`
}

func (c *restoreCommand) Run(console *Console) error {
	loaded, err := config.Load(c.Config)
	if err != nil {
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
	if err := store.Restore(store.Options{Directory: loaded.DataDirectory}, bufio.NewReader(archive)); err != nil {
		return err
	}
	console.printLine("Restored %s. When the server starts, it fetches newer events from its mirrors and peers, and is ready once its mirrors have answered.", loaded.DataDirectory)
	return nil
}
