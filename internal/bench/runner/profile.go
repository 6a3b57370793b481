package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/rollcall/rollcall/internal/bench/runclock"
)

// profileSelf writes a CPU profile of the assigned interval, and a heap profile at its end.
func profileSelf(ctx context.Context, task *assignment, clock *runclock.Clock) error {
	if err := clock.WaitUntil(ctx, task.ProfileAt); err != nil {
		return err
	}
	err := writeFile(task.ProfilePrefix+".cpu.pprof", func(file io.Writer) error {
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return runclock.Sleep(ctx, task.ProfileFor)
	})
	runtime.GC() // A heap profile shows the last collection, and a worker makes few.
	return errors.Join(err, writeFile(task.ProfilePrefix+".heap.pprof", pprof.WriteHeapProfile))
}

// profileServer does the same for a server. A fault can interrupt it, which is not the run's failure.
func (r *run) profileServer(server *localServer) {
	if r.clock.WaitUntil(r.ctx, r.ProfileAt) != nil {
		return
	}
	baseURL, prefix := "http://"+server.Config.Debug.PprofAddress+"/debug/pprof/", r.getOutputPath(server.getLabel())
	err := errors.Join(
		downloadFile(r.ctx, fmt.Sprintf("%sprofile?seconds=%d", baseURL, max(r.ProfileFor/time.Second, 1)), prefix+".cpu.pprof"),
		downloadFile(r.ctx, baseURL+"heap", prefix+".heap.pprof"))
	if err != nil {
		r.display.printMessage("No profile of server %d: %v", server.Index, err)
	}
}

func downloadFile(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, response.Status)
	}
	return writeFile(path, func(file io.Writer) error {
		_, err := io.Copy(file, response.Body)
		return err
	})
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
