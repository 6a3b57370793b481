addEventListener("message",({data:e})=>{setTimeout(()=>postMessage(e.timerId),e.delayMs)});
