package writeepoch

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// fileIDSize is the length of the client ID that begins a shared file. The file's size is the epoch, so an append raises it
// atomically, and processes need no lock.
const fileIDSize = 16

// ShareFile makes the processes that name the same path one client, so each supersedes the writes that the others have abandoned.
// It must precede the first write, which creates the file. While the file cannot be written, the process is a client of its own.
func (c *Counter) ShareFile(path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.path = path
}

// syncFile raises the epoch of the shared file, if there is one, by increment, and loads it with the client ID.
func (c *Counter) syncFile(increment uint64) {
	if c.path == "" {
		return
	}
	if clientID, epoch, err := updateFile(c.path, increment); err == nil {
		c.clientID, c.epoch = clientID, epoch
	} else {
		c.path = ""
	}
}

func updateFile(path string, increment uint64) (clientID string, epoch uint64, err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return "", 0, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return "", 0, err
	}
	id := make([]byte, fileIDSize)
	if _, readErr := file.ReadAt(id, 0); errors.Is(readErr, io.EOF) {
		rand.Read(id)
		_, err = file.Write(id) // The first of several concurrent IDs wins.
	} else if increment > 0 {
		_, err = file.WriteString(strings.Repeat("\n", int(increment)))
	}
	_, readErr := file.ReadAt(id, 0)
	size, seekErr := file.Seek(0, io.SeekEnd)
	return hex.EncodeToString(id), uint64(size), errors.Join(err, readErr, seekErr, file.Close())
}
