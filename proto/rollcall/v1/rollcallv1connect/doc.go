// Package rollcallv1connect holds the generated Connect clients and handlers of RoomService and
// AdminService, which docs/api.md describes.
package rollcallv1connect
