// Command goguests is the audience of the town hall benchmark, until its standard input ends.
//
// Its argument is a guest link. Each guest redeems it, knocks, joins as a
// listener with a summary once it is admitted, and stays. The input line "knock NAME,NAME" adds guests, and "raise" makes
// every joined guest raise its hand. It prints "done" when those have knocked or raised their hands, and exits at any failure.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
)

const (
	maxConcurrentRequests = 64
	maxLineSize           = 1 << 20
)

type audience struct {
	link string

	mutex sync.Mutex // guards calls
	calls []*client.Call
}

func main() {
	guests := &audience{link: os.Args[1]}
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, maxLineSize)
	for lines.Scan() {
		if err := guests.executeCommand(context.Background(), lines.Text()); err != nil {
			log.Fatalf("command %.20q: %v", lines.Text(), err)
		}
		fmt.Println("done")
	}
}

func (a *audience) executeCommand(ctx context.Context, line string) error {
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentRequests)
	if line == "raise" {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for _, call := range a.calls {
			requests.Go(func() error { return call.RaiseHand(ctx) })
		}
		return requests.Wait()
	}
	for name := range strings.SplitSeq(strings.TrimPrefix(line, "knock "), ",") {
		requests.Go(func() error { return a.addGuest(ctx, name) })
	}
	return requests.Wait()
}

// addGuest returns once the guest waits.
func (a *audience) addGuest(ctx context.Context, name string) error {
	link, err := client.ParseGuestURL(a.link)
	if err != nil {
		return err
	}
	guest, err := client.RedeemGuestLink(ctx, client.Options{}, link, name)
	if err != nil {
		return err
	}
	options := client.Options{ServerURL: link.ServerURL, Token: client.NewStaticToken(guest.Token), DeviceID: "phone"}
	waiting := make(chan struct{})
	go func() {
		if err := a.attendCall(ctx, options, link.RoomID, func() { close(waiting) }); err != nil {
			log.Fatalf("guest %q: %v", name, err)
		}
	}()
	<-waiting
	return nil
}

func (a *audience) attendCall(ctx context.Context, options client.Options, roomID string, handleWaiting func()) error {
	services, err := client.NewServices(options)
	if err != nil {
		return err
	}
	if err := services.WaitForAdmission(ctx, roomID, handleWaiting); err != nil {
		return err
	}
	device, err := client.New(options)
	if err != nil {
		return err
	}
	call, err := device.Join(ctx, roomID, client.JoinOptions{PrefersSummary: true})
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.calls = append(a.calls, call)
	return nil
}
