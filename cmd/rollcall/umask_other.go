//go:build !unix

package main

// restrictNewFiles does nothing: a new file inherits its directory's access rules here.
func restrictNewFiles() {}
